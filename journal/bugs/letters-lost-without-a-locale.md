# Without a locale, files are shipped to a garbled name

Status: fixed

**Found by** the tester of outside tools, a model.

**How it showed.** `store:données/{name}` went to `donn??es`, and the events were deleted as archived.

**Cause.** Java 17 decodes arguments and files' names by the locale, which is ASCII if none is set or installed.

**Fix.** The launcher then sets `C.UTF-8`. A command or path that still has undecoded bytes is refused.

**Test.** `LauncherIT.argumentsKeepTheirLettersWithoutAUsableLocale` and `ShipperTest.aCommandWithLettersThatJavaCouldNotDecodeIsRefused`.
