"""A browser and a cluster for each module of the console's tests."""

import pytest
from fixtures import INDEX_FLAGS, launch_chromium, running_cluster
from playwright.sync_api import sync_playwright


@pytest.fixture(scope="module")
def browser():
    with sync_playwright() as playwright:
        yield launch_chromium(playwright)


@pytest.fixture(scope="module")
def members(tmp_path_factory):
    with running_cluster(tmp_path_factory.mktemp("cluster"), flags=INDEX_FLAGS) as cluster:
        yield cluster.members


@pytest.fixture
def page(browser):
    """A page that must throw nothing, break no policy, and ask nobody but its own server."""
    page = browser.new_page()
    errors, hosts = [], set()
    page.on("pageerror", errors.append)
    page.on("console", lambda line: "Security Policy" in line.text and errors.append(line.text))
    page.on("request", lambda request: hosts.add(request.url.split("/")[2]))
    yield page
    page.close()
    assert not errors
    assert len(hosts) == 1
