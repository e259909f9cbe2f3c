# A range gets two holders if its referee loses a ruling

Status: open

Harm: wrong answer

Meanwhile: if a disk may have been rolled back, close the open runs before you declare another node lost, or open runs with `--stand-ins false`.

A tester, a model, showed it on seven real nodes. Two of a referee's disks had a ruling. One was rolled back, and the other was declared lost. With the stand-in stopped, ten other values for saved keys got `SAVED`, and ten events had two claims at once.

The referee forgets that it ruled the range away, and rules it home. `Judge.isSilenced` watches generations, but giving a witness up loses rulings too. Silencing the judge there should end it, at the price that `declare-lost` can make ranges refuse puts. That has not been tried.

`ForgottenRulingScenarioTest` shows it. The simulator's checks stop it at the second ruling.
