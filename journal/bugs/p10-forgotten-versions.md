# P10. A change that names a forgotten version is not answered as promised

**How it showed.** By reading the [fix for V11](v11-old-versions.md) against the API's promises. A deploy with `version` N commits "if version N has this very code", and a roll-back with `to` restores that version's code if it is kept.
Once N has been forgotten, the deploy ends *unknown* however often it is sent. The roll-back aborts with `version_unavailable`, unless it names a landmark. One without `to` can too, at the end of a long chain of them.

No answer is wrong, and nothing runs twice. It takes over 4,096 changes to the catalog. With 1,024 modules that all change, that can be as few as four of the module's own.

**Cause.** The answer describes the version, and the catalog has no description left.

**Not fixed, and no fix was built.** Refusing changes instead of forgetting would in the end refuse every revocation, since a module cannot be deleted. Keeping all descriptions in memory was V11, which is worse.
They could go to the store, as builds do. A roll-back that names one would then have to wait for the disk, and so would every later change and call of that module, whose versions depend on it.

**Tests.** The two `known_issue_p10_…` in `model/tests/catalog.rs` are the expected failures.
