# A console link opens another kind or key than it names

Status: fixed

**Found by** an independent test of clients at f6152732, as a lead.

**How it showed.** A link to the kind `pier ` and a key with a line break did not show its report.

**Cause.** A link went through the search form. A text field drops line breaks, and the form trimmed the kind.

**Fix.** A field that has not been edited stands for the link's exact text. A typed kind is still trimmed, since a phone's keyboard adds
a space, unless it is one that the hub suggested.

**Test.** "a link opens its very kind and key, though a field cannot hold them" in `console.test.mjs`, which fails without the fix.
