"""A real, headless browser."""

import contextlib
import os
import shutil

import pytest
from selenium import webdriver

OFFLINE = ["disable-background-networking", "disable-component-update", "disable-sync", "disable-quic", "no-first-run"]


@contextlib.contextmanager
def chromium(width=1440, height=1000):
    program = shutil.which("chromium") or shutil.which("chromium-browser") or shutil.which("google-chrome")
    driver = shutil.which("chromedriver")
    if not (program and driver):
        pytest.skip("needs Chromium and ChromeDriver")
    options = webdriver.ChromeOptions()
    options.binary_location = program
    # Chromium's sandbox does not start as root.
    sandbox = ["no-sandbox"] if os.geteuid() == 0 else []
    for flag in ["headless", "disable-gpu", "disable-dev-shm-usage", "hide-scrollbars", f"window-size={width},{height}", *OFFLINE, *sandbox]:
        options.add_argument(f"--{flag}")
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    with webdriver.Chrome(options, webdriver.ChromeService(driver)) as browser:
        yield browser


def text(browser, selector):
    return browser.execute_script("return document.querySelector(arguments[0])?.textContent ?? ''", selector)


def count(browser, selector):
    return browser.execute_script("return document.querySelectorAll(arguments[0]).length", selector)
