# A reader's listing returned a name that the next writer had added

**Found by** a review of the listing's order.

**Symptom.** A listing that spanned a change of the writer returned a name that was created after it began.

**Cause.** A listing descends by cookie, so a new name needs a cookie above all earlier ones. A checkpoint held only those of the remaining entries.

**Fix.** The last record of a checkpoint also has the highest next cookie of any directory, and a writer that loads it starts there. Earlier releases ignore those bytes.
A base from the log index would need no field, but would soon exceed the `d_off` of 32-bit programs.

**Test.** `test_listing_omits_a_name_that_a_successor_adds` in `tests/system/test_file_listings.py`.
