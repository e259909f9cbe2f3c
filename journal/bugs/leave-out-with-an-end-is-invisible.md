# The status is green while a leave-out with an end is in force

Status: fixed

The operator's tester, a model, found it. After `run leave-out --through`, every event reached the farm as `LEFT_OUT`, while the page said "Data is flowing" and "0 left out".

The monitor didn't know how far a run had come, so it showed only leave-outs without an end. Owners now report the highest event that has begun, and a leave-out that covers it and the next is shown too. My first fix asked only for the highest, and so kept advising a put-back that had been given while the trigger was paused. A reviewer, a model, found that.

`DiagnosisTest.norIsItUntilTheRunHasReachedTheEndOfTheLeaveOut` shows it.
