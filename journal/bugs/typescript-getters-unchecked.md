# The TypeScript client did not check a class instance

**Found by** the independent test of the client libraries, a model. A capture whose getter returned `null` for `amount` took the whole hold, and `"false"` for `finalCapture` released the rest.

**Cause.** `requireUnchanged` visited `Object.keys`, whereas the generated encoder reads each field by name, also through a prototype.

**Fix.** It compares every field of the decoded message with the property of that name, and looks for unknown names along the prototype chain, methods excepted. It also visits the holes of an array.

**Cost.** A request class with a getter that is no field is now refused, because it cannot be told from a misspelled one.

**Test.** `TestRequestThatEncodingWouldAlterIsNotSent` (`invalid-requests.mjs`).
