# A double click removed two products

**Found by** a model's independent test of release 0.4.0 in Chromium.

**Symptom.** The second click on "Remove" hit the next row. Any change of the cart also took the focus from its buttons, and the page scrolled sideways on a small phone.

**Cause.** Each result replaced all rows. The columns were at least 22 rem wide.

**Fix.** Rows are updated in place, and a removed product keeps its row, struck out, until the next order. Columns shrink to the screen.

**Rejected.** Ignoring clicks for some time after a change also drops deliberate ones.

**Test.** `ShopPageIT.keepsLayoutAndFocusOnSmallScreenWithUnknownParameter`.

**Cost.** None.
