"""Checks the relative links of Markdown pages."""

import re

CODE_BLOCK = re.compile(r"^ *```.*?^ *```", re.MULTILINE | re.DOTALL)
RELATIVE_LINK = re.compile(r"\]\((?!https?:)([^)#]*)(?:#([^)]*))?\)")
HEADING = re.compile(r"^#+ (.*)", re.MULTILINE)


def read_prose(page):
    return CODE_BLOCK.sub("", page.read_text())


def list_anchors(page):
    headings = HEADING.findall(read_prose(page))
    return [re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings]


def list_broken_links(root):
    """Returns the links of the manual in the directory `root` that lack their file or heading."""
    broken_links = []
    for page in [root / "README.md", root / "CHANGELOG.md", *root.glob("docs/*.md")]:
        for path, anchor in RELATIVE_LINK.findall(read_prose(page)):
            target = page.parent / path if path else page
            if not target.exists() or (anchor and anchor not in list_anchors(target)):
                broken_links.append(f"{page.name}: {path}#{anchor}")
    return broken_links
