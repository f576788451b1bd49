// A network file has no coordinates, so nodes are placed by forces: links pull, and nodes push.
// Nothing is random, and one network always gets one picture.

const STEPS = 300;
const MAX_PUSHES = 6e7; // over all steps, so that a huge network does not freeze the page
const GOLDEN_ANGLE = Math.PI * (3 - Math.sqrt(5));
const PULL = 5;
const GRAVITY = 0.35;
const FLAT = 0.3; // below the length of a lone link, which is about 0.43

/** Gives each node `x` and `y` between 0 and 1. Each link has the nodes `a` and `b`. */
export function arrange(nodes, links) {
  nodes.forEach((node, i) => {
    node.x = Math.sqrt(i + 0.5) * Math.cos(i * GOLDEN_ANGLE);
    node.y = Math.sqrt(i + 0.5) * Math.sin(i * GOLDEN_ANGLE);
  });
  const stride = Math.ceil((STEPS * nodes.length ** 2) / MAX_PUSHES);
  for (let step = 0; step < STEPS; step++) {
    relax(nodes, links, 0.02 + 0.25 * Math.sqrt(nodes.length) * (1 - step / STEPS) ** 3, step % stride, stride);
  }
  alignLongestAxis(nodes);
  for (const axis of ["x", "y"]) spread(nodes, axis);
  if (nodes[0].x > 0.5) for (const node of nodes) node.x = 1 - node.x; // names read left to right
}

/** In a huge network, only every `stride`th node pushes in a step, and so much harder. */
function relax(nodes, links, maxMove, first, stride) {
  for (const node of nodes) [node.dx, node.dy] = [-GRAVITY * node.x, -GRAVITY * node.y];
  for (let i = 0; i < nodes.length; i++) {
    for (let j = (first + i) % stride; j < i; j += stride) {
      const a = nodes[i], b = nodes[j];
      repel(a, b, stride / ((a.x - b.x) ** 2 + (a.y - b.y) ** 2 + 0.01 * stride ** 2));
    }
  }
  // A hub's links pull less each, or its neighbours would pile on top of it.
  for (const { a, b } of links) repel(a, b, -PULL / Math.sqrt(a.links.length * b.links.length));
  for (const node of nodes) {
    const share = Math.min(0.15, maxMove / Math.hypot(node.dx, node.dy));
    node.x += node.dx * share;
    node.y += node.dy * share;
  }
}

function repel(a, b, strength) {
  const x = (a.x - b.x) * strength, y = (a.y - b.y) * strength;
  a.dx += x;
  a.dy += y;
  b.dx -= x;
  b.dy -= y;
}

/** Screens are wide. */
function alignLongestAxis(nodes) {
  let skew = 0, stretch = 0;
  for (const { x, y } of nodes) [skew, stretch] = [skew + 2 * x * y, stretch + x * x - y * y];
  const angle = Math.atan2(skew, stretch) / 2, cos = Math.cos(angle), sin = Math.sin(angle);
  for (const node of nodes) {
    [node.x, node.y] = [node.x * cos + node.y * sin, node.y * cos - node.x * sin];
  }
}

/** Fills the unit range. A flat network stays flat, and a crowded centre is thinned out. */
function spread(nodes, axis) {
  const sorted = [...nodes].sort((a, b) => a[axis] - b[axis]);
  const low = sorted[0][axis], span = sorted.at(-1)[axis] - low;
  const evenness = Math.min(0.55, nodes.length / 400);
  sorted.forEach((node, rank) => {
    const place = span < FLAT ? 0.5 : (node[axis] - low) / span;
    node[axis] = (1 - evenness) * place + (evenness * (rank + 0.5)) / nodes.length;
  });
}
