package meridian

import (
	"fmt"
	"time"
)

// Code says what to do about an error. Test for one with errors.Is.
type Code string

const (
	// ErrInvalid means that the request must be fixed.
	ErrInvalid Code = "invalid"
	// ErrUnauthenticated means that the token is missing or no good.
	ErrUnauthenticated Code = "unauthenticated"
	// ErrForbidden means that the token does not allow this.
	ErrForbidden Code = "forbidden"
	// ErrTooOld means that a position or an id is no longer kept. From sending a request whose outcome
	// was unknown, it means that only [Request.FindInStream] can say whether that took effect.
	ErrTooOld Code = "too_old"
	// ErrRefused means that no gateway took the call before its context ended. Try again later.
	ErrRefused Code = "refused"
	// ErrContended means that a transaction ran out of attempts or of time. Try again later.
	ErrContended Code = "contended"
	// ErrDeclined is the code of a [DeclinedError].
	ErrDeclined Code = "declined"
	// ErrUnknown is the code of an [UnknownError].
	ErrUnknown Code = "unknown"
)

func (c Code) Error() string { return "meridian: " + string(c) }

// Error is why a call had no effect.
type Error struct {
	Code    Code
	Message string
	// Kept is the range of positions that can still be read, if the one asked for is too old.
	Kept *struct{ Oldest, Newest Position }
	// cause is the context's error, if that ended the call.
	cause error
}

func (e *Error) Error() string { return e.Code.Error() + ": " + e.Message }

// Is reports whether target is this error's code.
func (e *Error) Is(target error) bool { return target == e.Code }

// Unwrap gives the context's error, if that ended the call.
func (e *Error) Unwrap() error { return e.cause }

func invalid(format string, arguments ...any) error {
	return &Error{Code: ErrInvalid, Message: fmt.Sprintf(format, arguments...)}
}

// failure is an error as a gateway sends it. It speaks only of the send that it answers.
type failure struct {
	Error
	RetryAfterMs int64     `json:"retry_after_ms"`
	LookAfter    *Position `json:"look_after"`
	// InEverySend is the exception: the request itself is invalid, so no send of it has run. If it
	// is forbidden, none with this token has.
	InEverySend bool `json:"in_every_send"`
	// AsAWhole says that of every call with all of these writes, as each earlier send of ours was.
	AsAWhole bool `json:"as_a_whole"`
	// RegionWide says that the cause is the whole region, and not the gateway.
	RegionWide bool `json:"region_wide"`
}

func (f *failure) isFinal() bool {
	return f.Code == ErrInvalid || f.Code == ErrUnauthenticated || f.Code == ErrForbidden || f.Code == ErrTooOld
}

func (f *failure) isForgottenID() bool { return f.Code == ErrTooOld && f.LookAfter != nil }

func (f *failure) retryAfter() time.Duration { return time.Duration(f.RetryAfterMs) * time.Millisecond }

// UnknownError means that a write or a transaction may yet take effect. Send Request to find out. Do
// not make the call again: it would get a new id, and could take effect twice.
//
// T is []Written for WriteMany, and Position for every other call.
type UnknownError[T any] struct {
	Request *Request[T]
	last    *Error
}

func (e *UnknownError[T]) Error() string {
	return ErrUnknown.Error() + ": it may yet take effect: " + e.last.Message
}

// Is reports whether target is [ErrUnknown].
func (e *UnknownError[T]) Is(target error) bool { return target == ErrUnknown }

// Unwrap gives the context's error, if that ended the call.
func (e *UnknownError[T]) Unwrap() error { return e.last.cause }

// DeclinedError means that a condition was false, or that a write could not be applied.
type DeclinedError struct {
	Position Position
	// Reason is "condition", "wrong_type" or "overflow".
	Reason string
	// Condition is the index of the first that was false, or -1 for another reason.
	Condition int
	// Found is what that condition or write saw. It is nil if a resend's answer left that out.
	Found map[Field]any
}

func (e *DeclinedError) Error() string {
	return fmt.Sprintf("%v at position %d: %s", ErrDeclined, e.Position, e.Reason)
}

// Is reports whether target is [ErrDeclined].
func (e *DeclinedError) Is(target error) bool { return target == ErrDeclined }
