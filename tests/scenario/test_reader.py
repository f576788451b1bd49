import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from entlink.lab.scenario import Fault, Link, Order, ScenarioError, read_links, read_scenario

LINKS = "a,b,qubits,emitters,km,attempt_hz,success_prob,fidelity,decay_ms\n"
ORDERS = "at_s,app,node,peer,mode,pairs,min_fidelity,deadline_ms,together,hold_ms\n"
FAULTS = "at_s,action,target,for_s,value\n"
LINK = Link("x", "007", 20, 4, 12.5, 100_000, 1e-4, 0.98, 1689.3)
GOOD = {
    "links": LINKS + "x,007,20,4,12.5,100000,0.0001,0.98,1689.3\nx,y,4,1,1,1e5,1e-4,0.98,300\n",
    "orders": ORDERS + "0.5,sense-1,x,007,keep,8,0.9,200,true,5\n",
}


def read(folder, **files):
    for name, text in (GOOD | files).items():
        (folder / f"{name}.csv").write_bytes(text if isinstance(text, bytes) else text.encode())
    return read_scenario(folder)


@pytest.mark.parametrize(
    "text",
    [
        LINKS + "x,007,20,4,12.5,100000,0.0001,0.98,1689.3",
        "\ufeff" + LINKS.replace("\n", "\r\n") + "x,007,20,4,12.5,1.00E+05,1E-04,98%,1689.3\r\n",
        LINKS + '"x","007",20.0,4,12.5,"100,000",0.01%,.98,"1,689.3"\n,,,,,,,,\n\n',
        "sep=;\n" + LINKS.replace(",", ";") + "x;007;20;4;12,5;100.000;0,0001;0,98;1.689,3\n",
        LINKS.replace(",", "\t") + "x\t007\t20\t4\t12.5\t100 000\t0.0001\t0.98\t1'689.3\t\t\n",
        "Our network,,\n\nNote, Decay ms ,B,A,Qubits,Emitters,KM,Attempt Hz,success_prob,fidelity\n"
        '"old, but good", 1689.3 ,007,x,20,4,12.5,100000,0.0001,0.98\n',
    ],
)
def test_a_link_reads_the_same_however_it_was_saved(tmp_path, text):
    (tmp_path / "links.csv").write_bytes(text.encode())
    assert read_links(tmp_path / "links.csv") == [LINK]


def test_orders_keep_their_rows_order_and_measured_ones_may_leave_cells_out(tmp_path):
    rows = "2,key,007,x,Measure,50000,0.9,1e7\n1.234,s,y,x,keep,8,0.9,200,TRUE,5\n"
    scenario = read(tmp_path, orders=ORDERS + rows)
    assert scenario.orders == [
        Order(2, "key", "007", "x", "measure", 50_000, 0.9, 1e7, False, 0),
        Order(1.234, "s", "y", "x", "keep", 8, 0.9, 200, True, 5),
    ]
    assert scenario.applications == {"007": ["key"], "x": ["key", "s"], "y": ["s"]}
    assert scenario.faults == []


def test_fault_targets(tmp_path):
    rows = "0,loss,*,9,1%\n1,dark,y:x,2\n1,skew,x,2,-80\n2,cut,y>x,1,\n2,cut,*>x,1,\n3,kill,*,1,0\n"
    assert read(tmp_path, faults=FAULTS + rows).faults == [
        Fault(0, "loss", "*", 9, 0.01),
        Fault(1, "dark", "x:y", 2),
        Fault(1, "skew", "x", 2, -80),
        Fault(2, "cut", "y>x", 1),
        Fault(2, "cut", "*>x", 1),
        Fault(3, "kill", "*", 1),
    ]


@pytest.mark.parametrize(
    ("file", "row", "message"),
    [
        ("links", "x,x,4,1,1,1,1,1,1", "row 2, column b: 'x' is at both ends"),
        ("links", "x,y,4,1,1,1,1,1,1\n\ny,x,4,1,1,1,1,1,1", "row 4, column b: .* in row 2"),
        ("links", "x,y,4,5,1,1,1,1,1", "column emitters: '5' is more than"),
        ("links", "x,y,4.5,1,1,1,1,1,1", "column qubits: '4.5' is not a whole number"),
        ("links", "x,y,4,1,1,1,0,1,1", "column success_prob: '0' is not between 1e-12 and 1"),
        ("links", "x,y,4,1,1,1,1,98,1", "column fidelity: '98' is not between 0.25 and 1"),
        ("links", "x,y,4,1,nan,1,1,1,1", "column km: 'nan' is not a number"),
        ("links", "x,y,4,1,1,1,1,1", "column decay_ms: the empty cell"),
        ("links", "x,y,4,1,1,1,1,0,98,1", "row 2: more cells than"),
        ("links", "x y,z,4,1,1,1,1,1,1", "column a: 'x y' is not a name"),
        ("orders", "0,s,z,x,keep,8,0.9,200,true,5", "column node: 'z' is not a node"),
        ("orders", "0,s,y,007,keep,8,0.9,200,true,5", "column peer: '007' has no link to y"),
        ("orders", "0,s,x,y,keep,8,0.9,200,maybe,5", "column together: 'maybe' is neither"),
        ("orders", "0,s,x,y,keep,8,0.9,200,true,", "column hold_ms: the empty cell needs"),
        ("orders", "-1,s,x,y,keep,8,0.9,200,true,5", "column at_s: '-1' is not between"),
        ("orders", "0,operator,x,y,keep,8,0.9,200,true,5", "column app: 'operator' is reserved"),
        ("faults", "0,explode,x,1,0", "column action: 'explode' is not one of kill"),
        ("faults", "0,kill,x:y,1,0", "column target: 'x:y' is not a node"),
        ("faults", "0,dark,x,1,0", "column target: 'x' is not a link"),
        ("faults", "0,dark,x>y,1,0", "column target: 'x>y' is not a link"),
        ("faults", "0,cut,y:007,1,0", "column target: 'y:007' is not a link in links.csv"),
        ("faults", "0,loss,*,1,5", "column value: '5' is not between 0 and 1"),
        ("faults", "0,delay,*,1,", "column value: the empty cell"),
    ],
)
def test_a_wrong_value_names_its_file_row_and_column(tmp_path, file, row, message):
    header = {"links": LINKS, "orders": ORDERS, "faults": FAULTS}[file]
    with pytest.raises(ScenarioError, match=rf"{file}\.csv, .*{message}"):
        read(tmp_path, **{file: header + row})


def test_all_of_a_files_problems_are_reported_at_once(tmp_path):
    rows = [
        "harbour,x,many,4,1,1e5,1e-4,1.5,300",
        "Harbour,y,2,4,1,1e5,1e-4,0.9,300",
        "x,harbour,4,4,1,1e5,1e-4,1.5,300",
        "x,z,4,4,1,5,1e5,1e-4,0.9,300",
    ]
    with pytest.raises(ScenarioError) as error:
        read(tmp_path, links=LINKS + "\n".join(rows))
    assert [line.partition("csv, ")[2] for line in str(error.value).splitlines()[1:]] == [
        "row 2, column qubits: 'many' is not a number",
        "row 2, column fidelity: '1.5' is not between 0.25 and 1",
        "row 3, column emitters: '4' is more than the link's 2 qubits",
        "row 3, column a: 'Harbour' differs only in case from 'harbour' in row 2",
        "row 4, column fidelity: '1.5' is not between 0.25 and 1",
        "row 4, column b: 'harbour' is already joined to x in row 2",
        "row 5: more cells than the header's 9; put quotes around any value that contains ','",
    ]


def test_a_separator_that_nothing_else_in_the_file_explains_is_not_guessed(tmp_path):
    with pytest.raises(ScenarioError, match=r"column at_s: '1\.500' is ambiguous"):
        read(tmp_path, faults=FAULTS.replace(",", ";") + "1.500;kill;x;2;0\n")


@pytest.mark.parametrize(
    ("content", "message"),
    [
        ("", "has no header row"),
        (LINKS, "has no links"),
        (LINKS.replace("km", "miles"), "row 1: column km is missing"),
        ("km," + LINKS, "row 1: column km appears twice"),
        (GOOD["links"].encode("utf-16"), "not UTF-8"),
    ],
)
def test_an_unusable_file_says_why(tmp_path, content, message):
    with pytest.raises(ScenarioError, match=message):
        read(tmp_path, links=content)


@settings(derandomize=True, max_examples=300, deadline=None, database=None)
@given(st.text('0123456789,;."\n\r\t-e% xy*:>\0', max_size=60))
def test_any_text_is_read_or_rejected_with_a_message(tmp_path_factory, text):
    folder = tmp_path_factory.getbasetemp() / "any-text"
    folder.mkdir(exist_ok=True)
    try:
        faults = read(folder, faults=FAULTS + "0,delay," + text).faults
    except ScenarioError as error:
        assert "faults.csv" in str(error)
    else:
        assert faults[0].value >= 0


def test_the_time_of_use_is_an_optional_column(tmp_path):
    header, row = ORDERS.replace("\n", ",use_within_ms\n"), "0,s,x,y,keep,8,0.9,200,true,20,{}\n"
    orders = read(tmp_path, orders=header + row.format(10) + row.format("")).orders
    assert [order.terms.use_within_ms for order in orders] == [10, None]
    with pytest.raises(ScenarioError, match="use_within_ms: '21' is longer than"):
        read(tmp_path, orders=header + row.format(21))


def test_two_optional_columns_make_a_standing_order(tmp_path):
    header, row = ORDERS.replace("\n", ",period_ms,periods\n"), "0,s,x,y,keep,8,0.9,{},true,5,{}\n"
    orders = read(
        tmp_path, orders=header + row.format(9000, "100,50") + row.format(200, ",")
    ).orders
    assert [(order.period_ms, order.terms.periods) for order in orders] == [(100, 50), (None, None)]
    for deadline_ms, cells, complaint in (9000, "100,", "needs both"), (5000, "100,50", "5300"):
        with pytest.raises(ScenarioError, match=complaint):
            read(tmp_path, orders=header + row.format(deadline_ms, cells))


def with_notes(*notes, at=9):
    """A file of links with a typed note in each row, as its column number `at`."""
    rows = [LINKS.strip(), *(f"n{n},hub,4,1,1,1e5,1e-4,0.98,300" for n in range(len(notes)))]
    cells = (row.split(",") for row in rows)
    noted = zip(cells, ("notes", *notes), strict=True)
    return "".join(",".join([*row[:at], note, *row[at:]]) + "\n" for row, note in noted)


@pytest.mark.parametrize("at", [0, 4, 9])
@pytest.mark.parametrize(
    "notes", [('"', "ours", "ours"), ('"', '"', "ours"), ('"', "ours", '"'), ('"leased',)]
)
def test_an_open_quote_hides_no_row(tmp_path, notes, at):
    (tmp_path / "links.csv").write_text(with_notes("leased", *notes, at=at))
    with pytest.raises(ScenarioError, match=r"row 3: a quote .* is not closed"):
        read_links(tmp_path / "links.csv")


def test_a_note_may_have_quotes_commas_and_several_lines(tmp_path):
    notes = (
        '""""',
        '19" rack',
        '"old" fibre',
        '"leased in 2019,\nwith ducts, poles, a hut, and 2 keys"',
    )
    (tmp_path / "links.csv").write_text(with_notes(*notes))
    assert len(read_links(tmp_path / "links.csv")) == len(notes)


@pytest.mark.parametrize("cells", ['1,100.000,1e-4,"97,5%",2.000', '1,100.000,1e-4,1,"2.000,0"'])
def test_any_form_of_number_can_settle_the_decimal_mark(tmp_path, cells):
    (tmp_path / "links.csv").write_text(f"{LINKS}x,y,4,1,{cells}\n")
    (link,) = read_links(tmp_path / "links.csv")
    assert (link.attempt_hz, link.decay_ms) == (100_000, 2000)


def test_a_comma_that_nothing_else_in_the_file_explains_is_not_guessed(tmp_path):
    with pytest.raises(ScenarioError, match=r"column at_s: '1,500' is ambiguous"):
        read(tmp_path, faults=FAULTS + '"1,500",kill,x,2,0\n')


@pytest.mark.parametrize("heading", ["Best fidelity (%)", "best_fidelity [1]", "best_fidelty"])
def test_an_optional_column_that_is_nearly_named_is_not_ignored(tmp_path, heading):
    text = f"{LINKS.strip()},{heading}\nx,y,4,1,1,1e5,1e-4,0.9,300,0.99\n"
    with pytest.raises(ScenarioError, match=r"row 1: column best_fidelity is missing.*rename"):
        read(tmp_path, links=text)


def test_faults_in_a_file_that_is_nearly_named_are_not_ignored(tmp_path):
    with pytest.raises(ScenarioError, match=r"Faults\.csv would be ignored"):
        read(tmp_path, Faults=FAULTS + "1,kill,x,2,0\n")


def test_rows_that_were_sorted_above_the_header_are_not_taken_for_a_title(tmp_path):
    text = "Links,2027\n101,102,4,1,1,1e5,1e-4,0.98,300\n" + GOOD["links"]
    with pytest.raises(ScenarioError, match=r"csv, row 2: this looks like data.* in row 3$"):
        read(tmp_path, links=text)


NOTED = LINKS.strip() + ",notes\n"
ROW = "x,y,4,1,1,1e5,1e-4,0.98,"


@pytest.mark.parametrize(
    "rows",
    [
        ROW + "2,000",
        ROW + "2,000,",
        ROW + "2,500,",
        ROW + "1,500\nx,z,4,1,1,1e5,1e-4,0.98,300,spare",
        ROW + "689,3\nx,z,4,1,1,1e5,1e-4,0.98,300",
        "x,y,4,1,1,100,000,1e-4,0.98,300",
    ],
)
def test_a_number_that_spills_into_a_column_of_notes_is_refused(tmp_path, rows):
    (tmp_path / "links.csv").write_text(NOTED + rows)
    with pytest.raises(ScenarioError, match=r"row 2, column .* one number or two cells"):
        read_links(tmp_path / "links.csv")


@pytest.mark.parametrize("rows", ["300,101", "300,7\nx,z,4,1,1,1e5,1e-4,0.98,300,", "300.0,000,"])
def test_notes_may_be_numbers(tmp_path, rows):
    (tmp_path / "links.csv").write_text(NOTED + ROW + rows)
    assert read_links(tmp_path / "links.csv")[0].decay_ms == 300


def test_names_that_are_numbers_are_not_joined(tmp_path):
    (tmp_path / "links.csv").write_text(NOTED + "101,023,4,1,1,1e5,1e-4,0.98,300,2025")
    assert read_links(tmp_path / "links.csv")[0].decay_ms == 300
