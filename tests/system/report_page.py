"""Drives a report in a browser."""

import csv
import io

from program import wait_until
from selenium.webdriver.common.by import By
from selenium.webdriver.support.ui import Select


class ReportPage:
    def __init__(self, browser, report, download_directory):
        self.browser = browser
        self.download_directory = download_directory
        self.last_file_name = None
        browser.execute_cdp_cmd(
            "Browser.setDownloadBehavior",
            {"behavior": "allow", "downloadPath": str(download_directory)},
        )
        browser.set_window_size(1300, 1000)
        browser.get("about:blank")
        browser.get(report.as_uri())
        self.wait_until_drawn()

    def wait_until_drawn(self):
        self.assert_no_errors()
        wait_until(lambda: self.find_elements("body[aria-busy=false]"))

    def assert_no_errors(self):
        """The log also has an entry for any network request, which the page's policy forbids."""
        assert [item for item in self.browser.get_log("browser") if item["level"] == "SEVERE"] == []

    def find_elements(self, selector):
        return self.browser.find_elements(By.CSS_SELECTOR, selector)

    def get_text(self, selector):
        script = "return document.querySelector(arguments[0]).innerText"
        return self.browser.execute_script(script, selector)

    def get_select(self, parent, name):
        (element,) = self.find_elements(f"{parent} select[name={name}]")
        return Select(element)

    def select_option(self, parent, name, text):
        self.get_select(parent, name).select_by_visible_text(text)

    def get_selected_text(self, parent, name):
        return self.get_select(parent, name).first_selected_option.text

    def scroll_to_element(self, selector):
        element = self.find_elements(selector)[0]
        self.browser.execute_script("arguments[0].scrollIntoView({block: 'center'})", element)
        return element

    def click_button(self, text, parent_path=""):
        button = self.browser.find_element(By.XPATH, f"{parent_path}//button[.='{text}']")
        self.browser.execute_script("arguments[0].click()", button)

    def wait_for_frames(self):
        self.browser.execute_async_script(
            "requestAnimationFrame(() => requestAnimationFrame(() => setTimeout(arguments[0])))"
        )

    def click_chart(self, section, expression, offset):
        """Clicks at `offset` from the point or box `expression` of a section's first `chart`."""
        self.browser.execute_script(
            f"""const [canvas, offset] = arguments;
            const chart = Chart.getChart(canvas);
            const [target, origin] = [{expression}, canvas.getBoundingClientRect()];
            const clientX = origin.x + (target.x ?? target.left) + offset[0];
            const clientY = origin.y + (target.y ?? target.top) + offset[1];
            canvas.dispatchEvent(new MouseEvent("click", {{ clientX, clientY }}))""",
            self.scroll_to_element(f"{section} canvas"),
            offset,
        )
        self.wait_for_frames()

    def count_chart_values(self):
        """Returns the number of values in the lines of each chart."""
        return self.browser.execute_script(
            """return Object.values(Chart.instances).map(({ data }) => data.datasets
              .filter((dataset) => dataset.showLine !== false)
              .flatMap((dataset) => dataset.data).filter(({ y }) => y !== null).length)"""
        )

    def download_file(self, title, file_format):
        self.click_button(file_format, f"//figcaption[.//strong='{title}']")
        pattern = f"*.{file_format.lower()}"
        (file,) = wait_until(
            lambda: [file for file in self.download_directory.glob(pattern) if file.stat().st_size]
        )
        content = file.read_bytes()
        file.unlink()
        self.last_file_name = file.name
        return content

    def download_rows(self, title, first_field=None):
        rows = list(csv.reader(io.StringIO(self.download_file(title, "CSV").decode())))[1:]
        return rows if first_field is None else [row[1:] for row in rows if row[0] == first_field]
