# K206: unambiguous files of release 0.3.0 were refused

**Found by** a model's [comparison with 0.3.0](import-compatibility.md), and independent model testers. **Fixed.** Regressions of earlier fixes, in no release.

| File | Cause | Fix |
|---|---|---|
| `Operator:,Smith`, or a line above `[Data]`, over two columns | It was a second candidate for the header | It yields to the later line |
| A title above `Na,Mg`, with a blank line or in comments | `Mg` was a unit, so the file was refused or the title named the axes | It is a name |
| A padded comment, `# exported,,` | It was taken for a row without coordinates | Only if a label in the sample starts with `#` too |
| `unit,-,-` | The same | They are units |
| `<2,<63` in a comment or above units | It was taken for censored values | No row has those forms |
| Repeated names above units that have a dash or repeat | The lines were not joined | They are joined, as in `x.s,y.V,x.s,y.mA` |

| Failed attempt | Misread |
|---|---|
| Taking every `Report,,,Page one` for a title | Above equal names, `treated,,,blank` is stored swapped after `blank,treated,,` |
| Ignoring a cell such as `0.5 1.25 2.5` beside a list until its column has had more lists than free text | Vectors as text among varying error messages are omitted, and the other list is stored ([K170](K170-other-lists.md)) |

Files of those forms stay refused. [K217](K217-relaxed-text-checks.md) lists further exemptions that were undone.

**Test.** `OrdinaryTextTest`.
