"""The board in examples/board, in a real browser, against `tidemark dev --demo`."""

import json
import os
import signal
import threading
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer

import pytest
from cluster import ROOT, send
from fixtures import launch_chromium, op, running_dev, write
from playwright.sync_api import expect, sync_playwright

expect.set_options(timeout=60_000)


@pytest.fixture
def site():
    with ThreadingHTTPServer(
        ("127.0.0.1", 0), partial(SimpleHTTPRequestHandler, directory=ROOT)
    ) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://localhost:{server.server_port}"
        server.shutdown()


@pytest.fixture
def replicas(site, tmp_path):
    """The URL and the process id of each replica."""
    with running_dev(tmp_path, "--demo", f"--allow-origin={site}") as members:
        yield [members[f"replica-{index}"] for index in range(3)]


@pytest.fixture
def open_board(site, replicas):
    """Opens the board for a driver. No page may throw."""
    errors = []

    def open_board(driver, region, **options):
        page = browser.new_page(**options)
        page.on("pageerror", errors.append)
        page.goto(f"{site}/examples/board/?replicas={','.join(url for url, _ in replicas)}")
        page.get_by_label("Driver").fill(driver)
        page.locator("#region").select_option(region)
        page.locator("#depot").select_option("SYD")
        expect(page.locator("#loads td:first-child")).to_have_text(
            [f"HF-{number}" for number in range(2003, 2037, 3)]
        )
        return page

    with sync_playwright() as playwright:
        browser = launch_chromium(playwright)
        yield open_board
    assert not errors


def line(page, key):
    return page.locator("#loads tr", has_text=key)


def test_one_driver_gets_a_load_and_the_board_outlives_its_region(open_board, replicas):
    markup = "<img src=x onerror=alert(1)>"
    pages = {markup: open_board(markup, "us-east"), "Bo": open_board("Bo", "sydney")}
    for page in pages.values():
        expect(page.locator("#regions li")).to_have_text(
            ["us-east is on", "london is on", "sydney is on"]
        )

    # Both boards still show the load as open when they are clicked.
    held = []
    for page in pages.values():
        page.route("**/v1/write*", held.append, times=1)
        with page.expect_request("**/v1/write*"):
            line(page, "HF-2003").get_by_role("button", name="Claim").click()
    while len(held) < len(pages):
        page.wait_for_timeout(10)
    for request in held:
        request.continue_()
    told = {}
    for driver, page in pages.items():
        expect(page.get_by_role("status")).not_to_be_empty()
        told[page.get_by_role("status").inner_text()] = driver
    winner = told["HF-2003 is yours."]
    assert f"{winner} got HF-2003 first." in told
    for page in pages.values():
        expect(line(page, "HF-2003").get_by_role("cell").nth(3)).to_have_text(winner)

    page = pages[markup]
    os.kill(replicas[0][1], signal.SIGKILL)
    expect(page.locator("#regions li").first).to_have_text("us-east is off")
    line(page, "HF-2006").get_by_role("button", name="Claim").click()
    expect(line(pages["Bo"], "HF-2006").get_by_role("cell").nth(3)).to_have_text(markup)
    assert pages["Bo"].locator("img").count() == 0

    ops = [op("set", "HF-2009", "depot", value="JFK"), op("set", "HF-1", "depot", value="SYD")]
    ops += [op("set", "HF-1", "status", value="open"), op("incr", "HF-1", "scans", by=2**53 + 1)]
    send("POST", f"{replicas[1][0]}/v1/write", json.dumps({"ops": ops}).encode())
    expect(line(page, "HF-2009")).to_have_count(0)
    expect(page.locator("#loads tr").first).to_contain_text(str(2**53 + 1))
    expect(page.locator("#loads")).to_contain_text("sydney")


def button(page, key, name):
    return line(page, key).get_by_role("button", name=name)


def press_at(page, box):
    page.mouse.click(box["x"] + box["width"] / 2, box["y"] + box["height"] / 2)


def driver_of(replica, key):
    answer = send("GET", f"{replica.url}/v1/tables/shipments/rows/{key}?pull=strong")
    return json.loads(answer)["row"]["registers"].get("driver")


def test_a_late_claim_is_told_who_won_and_only_the_winner_can_release(open_board, replicas):
    ann, bo = open_board("Ann", "us-east"), open_board("Bo", "sydney")
    places = {page: button(page, "HF-2003", "Claim").bounding_box() for page in (ann, bo)}
    press_at(ann, places[ann])
    for page in (ann, bo):
        expect(line(page, "HF-2003").get_by_role("cell").nth(3)).to_have_text("Ann")
    expect(ann.get_by_role("status")).to_have_text("HF-2003 is yours.")

    press_at(bo, places[bo])
    expect(bo.get_by_role("status")).to_have_text("Ann got HF-2003 first.")
    expect(bo.get_by_role("button", name="Release")).to_have_count(0)
    press_at(ann, places[ann])
    expect(ann.get_by_role("status")).to_have_text("HF-2003 is yours.")
    assert driver_of(replicas[1], "HF-2003") == "Ann"

    button(ann, "HF-2003", "Release").click()
    expect(ann.get_by_role("status")).to_have_text("HF-2003 is open again.")
    expect(bo.get_by_role("status")).to_be_empty()
    button(bo, "HF-2003", "Claim").click()
    expect(bo.get_by_role("status")).to_have_text("HF-2003 is yours.")
    expect(ann.get_by_role("status")).to_be_empty()


def test_a_line_that_has_just_moved_under_the_pointer_takes_no_press(open_board, replicas):
    page, writes = open_board("Ann", "us-east"), []
    page.on("request", lambda request: "/v1/write" in request.url and writes.append(request))
    # The press comes in the same moment as the move, however busy the machine is.
    page.evaluate("""() => {
        const loads = document.getElementById("loads");
        const press = () => loads.querySelector("button").click();
        new MutationObserver(press).observe(loads, { childList: true });
    }""")
    write(replicas[0], op("delete", "HF-2003"))
    expect(line(page, "HF-2003")).to_have_count(0)
    expect(page.get_by_role("status")).to_contain_text("HF-2006 has just moved")
    button(page, "HF-2009", "Claim").click()
    expect(page.get_by_role("status")).to_have_text("HF-2009 is yours.")
    assert not any("HF-2006" in (request.post_data or "") for request in writes)


def test_a_reload_shows_the_same_loads(open_board, replicas):
    page = open_board("Ann", "us-east")
    ops = [op("set", key, "depot", value="SYD") for key in ("HF-1", "HF-2")]
    write(replicas[0], *ops, op("set", "HF-2", "status", value="open"))
    keys = ["HF-2", *(f"HF-{number}" for number in range(2003, 2037, 3))]
    expect(page.locator("#loads td:first-child")).to_have_text(keys)
    page.reload()
    expect(page.locator("#loads td:first-child")).to_have_text(keys)
    write(replicas[0], op("set", "HF-1", "status", value="open"))
    expect(page.locator("#loads td:first-child")).to_have_text(["HF-1", *keys])


def test_paused_replicas_leave_no_loads_under_another_depot(open_board, replicas):
    page = open_board("Ann", "us-east")
    try:
        for replica in replicas:
            os.kill(replica.pid, signal.SIGSTOP)
        expect(page.get_by_role("alert")).to_contain_text("not current", timeout=20_000)
        page.locator("#depot").select_option("JFK")
        assert page.locator("#loads tr").count() == 0
        assert "not current" in page.get_by_role("alert").inner_text()
        os.kill(replicas[2].pid, signal.SIGCONT)
        expect(page.locator("#loads tr").first).to_contain_text("HF-2001")
        expect(page.get_by_role("alert")).to_be_empty()
    finally:
        for replica in replicas:
            os.kill(replica.pid, signal.SIGCONT)


def test_a_claim_needs_a_name_and_a_reload_keeps_it(open_board, replicas):
    page = open_board("  ", "london")
    button(page, "HF-2003", "Claim").click()
    expect(page.get_by_role("status")).to_have_text("Type your name first.")
    assert driver_of(replicas[1], "HF-2003") is None

    page.get_by_label("Driver").fill("Bo")
    page.reload()
    for name, value in {"driver": "Bo", "region": "london", "depot": "SYD"}.items():
        expect(page.locator(f"#{name}")).to_have_value(value)


def test_a_phone_shows_whole_words_and_the_answer(open_board):
    page = open_board("Ann", "us-east", viewport={"width": 360, "height": 640})
    assert page.evaluate("document.documentElement.scrollWidth") <= 360
    lines_of_text = """cells => cells.map((cell) => {
        const range = new Range();
        range.selectNodeContents(cell);
        return range.getClientRects().length;
    })"""
    assert set(page.locator("#loads td:first-child").evaluate_all(lines_of_text)) == {1}
    button(page, "HF-2036", "Claim").click()
    expect(page.get_by_role("status")).to_have_text("HF-2036 is yours.")
    expect(page.get_by_role("status")).to_be_in_viewport()


def test_a_load_that_is_too_large_is_named(open_board, replicas):
    page = open_board("Ann", "us-east")
    for n in range(23):
        fields = (f"f{n}-{i}" for i in range(50))
        write(replicas[0], *(op("set", "HF-2003", it, value="x" * 60_000) for it in fields))
    expect(page.get_by_role("alert")).to_have_text("Too large to show: HF-2003.")
    expect(page.locator("#loads tr")).to_have_count(11)
