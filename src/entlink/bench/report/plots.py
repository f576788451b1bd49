"""Small line plots as inline SVG, so that a report needs no script and no network."""

import math
from collections.abc import Sequence
from html import escape

from msgspec import Struct

WIDTH, HEIGHT = 540, 280
LEFT, RIGHT, TOP, BOTTOM = 62, 24, 12, 42
GREEN, ORANGE, RED, BLUE, GREY = "#009e73", "#e69f00", "#d55e00", "#0072b2", "#8a8f98"


class Series(Struct, frozen=True):
    label: str
    colour: str
    points: Sequence[tuple[float, float]]
    dots: bool = False


class Axis(Struct, frozen=True):
    label: str
    low: float
    high: float
    logarithmic: bool = False

    def fraction(self, value: float) -> float:
        """How far along the axis a value lies. One beyond it lies at its end."""
        value = min(max(value, self.low), self.high)
        if self.logarithmic:
            return math.log(value / self.low) / math.log(self.high / self.low)
        return (value - self.low) / (self.high - self.low)

    def ticks(self) -> list[float]:
        if self.logarithmic:
            first, last = math.ceil(math.log10(self.low)), math.floor(math.log10(self.high))
            return [10.0**power for power in range(first, last + 1)]
        rough = (self.high - self.low) / 6
        unit = 10.0 ** math.floor(math.log10(rough))
        step = next(unit * times for times in (1, 2, 5, 10) if unit * times >= rough)
        first, last = math.ceil(self.low / step - 1e-9), math.floor(self.high / step + 1e-9)
        return [n * step for n in range(first, last + 1)]


def plot(
    title: str,
    x: Axis,
    y: Axis,
    series: Sequence[Series],
    shaded: Sequence[tuple[float, float]] = (),
) -> str:
    """A `figure` element, or nothing if there are no points. `shaded` spans lie along `x`."""
    series = [each for each in series if each.points]
    if not series:
        return ""
    right, bottom = WIDTH - RIGHT, HEIGHT - BOTTOM

    def px(value: float) -> float:
        return round(LEFT + x.fraction(value) * (right - LEFT), 1)

    def py(value: float) -> float:
        return round(bottom - y.fraction(value) * (bottom - TOP), 1)

    shapes = [
        f'<path class="shade" d="M{px(start)} {TOP}H{px(end) + 1}V{bottom}H{px(start)}z"/>'
        for start, end in shaded
    ]
    for tick in x.ticks():
        shapes.append(f'<path class="grid" d="M{px(tick)} {TOP}V{bottom}"/>')
        shapes.append(_text(px(tick), bottom + 16, f"{tick:,.10g}"))
    for tick in y.ticks():
        shapes.append(f'<path class="grid" d="M{LEFT} {py(tick)}H{right}"/>')
        shapes.append(_text(LEFT - 6, py(tick) + 4, f"{tick:,.10g}", "end"))
    shapes.append(_text((LEFT + right) / 2, HEIGHT - 6, x.label))
    shapes.append(f'<g transform="rotate(-90)">{_text(-(TOP + bottom) / 2, 12, y.label)}</g>')
    for each in series:
        points = [(px(a), py(b)) for a, b in each.points]
        if each.dots or len(points) == 1:
            shapes += (f'<circle cx="{a}" cy="{b}" r="4" fill="{each.colour}"/>' for a, b in points)
        else:
            path = " ".join(f"{a},{b}" for a, b in points)
            shapes.append(f'<polyline points="{path}" stroke="{each.colour}"/>')
    legend = "".join(
        f'<span><i style="background:{each.colour}"></i>{escape(each.label)}</span>'
        for each in series
    )
    return (
        f"<figure><figcaption><b>{escape(title)}</b>{legend}</figcaption>"
        f'<svg viewBox="0 0 {WIDTH} {HEIGHT}" role="img" aria-label="{escape(title)}">'
        f"{''.join(shapes)}</svg></figure>"
    )


def _text(x: float, y: float, text: str, anchor: str = "middle") -> str:
    return f'<text x="{x}" y="{y}" text-anchor="{anchor}">{escape(text)}</text>'
