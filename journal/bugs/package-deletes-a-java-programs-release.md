# The package deletes the release of a waiting Java program

Status: fixed

**Found by** the tester of upgrades and the tester of public reports, both models.

**How it showed.** A readout had `/opt/evbuf/clients/java/*` on its class path, and waited for its run. After two installations its first call ended in `NoClassDefFoundError`.

**Cause.** `relink` looked for a copy's name in command lines, where only evbuf's launcher puts it. Java resolves the link at its start, and opens a jar when it first needs it.

**Fix.** When the link leaves a copy, `relink` notes every process that has a JVM, other than evbuf's own. The copy stays while one of those lives, or while any process has it open, mapped or as its working folder, or names it in its arguments or environment.

**What would have failed.** The finders proposed to look for `/opt/evbuf/` in command lines. A class path can also come from a file of arguments, a jar's manifest or a link of the site's.

**The way back to 0.17.0** runs its script, which spares only the linked copy and those that evbuf's own programs name. So `prerm` first links the newest of 0.17.0's copies that is in use. That can't save a second such copy, one that was [renamed for its files](package-deletes-others-files.md), or any from a further installation of 0.17.0.

**Cost.** A Java daemon that has nothing to do with evbuf holds 53 MB for each installation, until the first one after its restart. A copy that is in use at a removal stays.

**Tests.** `DebianPackageIT.aReleaseStaysUntilTheJavaProgramThatFoundItHasEnded`, `aReleaseStaysWhileAProgramHasItOpenOrNamesIt` and `aJavaProgramOf017OutlastsTheUpgradeAndTheWayBack`.
