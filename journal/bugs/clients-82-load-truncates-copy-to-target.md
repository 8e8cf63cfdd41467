# clients-82: `load` let the `copy_to` target of a price become a `long`

- **Found by** a model tester of the clients. See [its findings](../findings/last-fixes-clients.md).
- **Cause.** The cell `20.00` is sent as `20`, and dynamic mapping chose the type of the target from it. Sending `20.0` there had caused clients-69.
- **Fix.** Where a whole value would select an integer type and a fraction a decimal one, `load` first maps the field, or the target, by the template for `double`.
  That also covers NDJSON (clients-59). Unlike the failed attempt there, it leaves out `keyword` and `geo_point` templates and fields that also get text, and survives a 403.
- **Test.** `InputTest.definesTheCopyTargetOfAFieldWithFractions` and the two tests after it, `LoadIT.mapsAFieldWithFractionsAndItsCopyTargetBeforeAWholeFirstValue`,
  and `load_truncates_copy_to_target.py`.
- **Cost.** One request. The limits are those of [clients-59](clients-59-load-truncates-under-template.md).
