"""Debian's Chromium, headless, driven by Selenium."""

import os
import re
import sys
import time

sys.path.append("/usr/lib/python3/dist-packages")  # The runner's Python leaves it out.

from selenium import webdriver
from selenium.webdriver.chrome.service import Service

# Nothing but the loopback can be reached, so a page that needs a network fails.
FLAGS = (
    "--headless",
    "--no-sandbox",
    "--disable-gpu",
    "--disable-dev-shm-usage",
    "--disable-background-networking",
    "--disable-component-update",
    "--no-proxy-server",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
)


class Browser:
    def __enter__(self):
        for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
            del os.environ[name]
        options = webdriver.ChromeOptions()
        for flag in FLAGS:
            options.add_argument(flag)
        options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
        self.driver = webdriver.Chrome(service=Service("/usr/bin/chromedriver"), options=options)
        return self

    def __exit__(self, *_):
        self.driver.quit()

    def open(self, url):
        """In a window of its own, which becomes the current one. Returns it, for `turn_to`."""
        self.driver.switch_to.new_window("window")
        size = {"width": 1360, "height": 830, "deviceScaleFactor": 1, "mobile": False}
        self.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", size)
        self.driver.get(url)
        return self.driver.current_window_handle

    def turn_to(self, window):
        self.driver.switch_to.window(window)

    def text(self, selector):
        """What a person can see of an element, on one line."""
        return " ".join(self.driver.find_element("css selector", selector).text.split())

    def wait_for(self, selector, pattern, timeout_s=20):
        deadline = time.monotonic() + timeout_s
        while not re.search(pattern, seen := self.text(selector)):
            if time.monotonic() > deadline:
                raise AssertionError(f"{selector} never showed {pattern!r}, but {seen!r}")
            time.sleep(0.05)

    def screenshot(self, path, scheme):
        features = [{"name": "prefers-color-scheme", "value": scheme}]
        self.driver.execute_cdp_cmd("Emulation.setEmulatedMedia", {"features": features})
        time.sleep(0.7)  # The charts take their colours at the next answer.
        self.driver.save_screenshot(path)

    def complaints(self):
        """The console's errors, apart from failures to reach a machine that is down."""
        messages = (entry["message"] for entry in self.driver.get_log("browser"))
        return [message for message in messages if "page.json" not in message]
