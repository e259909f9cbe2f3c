# The alerts missed a short outage and a quarantine

Status: fixed

**Found by** the tester who ran a season from the manual, a model, on 0.13.0.

**How it showed.** With the printed set-up, 30 s without a majority fired nothing, and neither did a quarantine beside a running archiver.

**Cause.** Prometheus evaluates once a minute by default, and the rules needed two evaluations or a gauge that had already fallen.

**Fix.** The rule group sets an interval of 5 s. The rules for a lost majority and failed puts look back and fire at once, and quarantines have a counter.

**Cost.** Those alerts last 30 s longer than their cause, and that of a quarantine ten minutes.

**Tests.** The last case in `alerts-test.yml`.
