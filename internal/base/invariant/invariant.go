// Package invariant reports a state that only a programming error or corruption can cause, before
// a wrong value is stored. Invalid client input is refused with an error and never reaches it.
package invariant

import "fmt"

// Violation is the panic value of Failf.
type Violation struct {
	message string
}

func (v *Violation) Error() string {
	return "invariant violated: " + v.message
}

// Failf panics with a Violation. Call it inside an if statement, so that its arguments are not
// allocated while the invariant holds.
func Failf(format string, arguments ...any) {
	panic(&Violation{fmt.Sprintf(format, arguments...)})
}

// CatchViolation runs function and returns the Violation that ends it, or nil. Other panics propagate.
// After a Violation, the caller must discard all state that function may have changed.
func CatchViolation(function func()) (err error) {
	defer func() {
		switch value := recover().(type) {
		case nil:
		case *Violation:
			err = value
		default:
			panic(value)
		}
	}()
	function()
	return nil
}
