"""Saves the built-in page of a keyless cluster as docs/images/page.png. Run it during `moehub bench`.

python scripts/screenshot_page.py http://127.0.0.1:8000
"""

import shutil
import sys
from pathlib import Path

from playwright.sync_api import sync_playwright

HISTORY_MS = 12_000

with sync_playwright() as playwright:
    browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
    page = browser.new_page(viewport={"width": 1240, "height": 700})
    page.goto(sys.argv[1])
    page.wait_for_timeout(HISTORY_MS)
    page.get_by_role("button", name="Send").click()
    page.locator("#outcome", has_text="finished").wait_for()
    page.screenshot(path=Path(__file__).resolve().parents[1] / "docs/images/page.png", full_page=True)
