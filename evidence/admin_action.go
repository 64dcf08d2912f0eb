package evidence

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"strconv"
)

// AdminAction is the body of a TypeAdminAction record: an administrative call that a gateway accepted from Header.Caller.
// It does not state whether the call succeeded.
type AdminAction struct {
	// Number counts the actions of a log from 1.
	Number uint64 `json:"number,string"`
	// RequestTime is the gateway's clock when it accepted the call, in nanoseconds since the Unix epoch.
	RequestTime uint64 `json:"request_time,string"`
	// Gateway and Credential are names.
	Gateway    string `json:"gateway"`
	Credential string `json:"credential"`
	// Method is the full gRPC name, such as /kalden.v1.Admin/DrainNodes.
	Method string `json:"method"`
	// Parameters is the request as a JSON object.
	Parameters string `json:"parameters"`
}

func (a *AdminAction) appendTo(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(binary.AppendUvarint(buffer, a.Number), a.RequestTime)
	for _, text := range []string{a.Gateway, a.Credential, a.Method, a.Parameters} {
		buffer = appendString(buffer, text)
	}
	return buffer
}

func readAdminAction(input *decoder) *AdminAction {
	return &AdminAction{
		Number: input.readBoundedUvarint("number", 1, math.MaxInt64), RequestTime: input.readUint64("request_time"),
		Gateway: input.readString("gateway"), Credential: input.readString("credential"), Method: input.readString("method"), Parameters: input.readString("parameters"),
	}
}

// ComputeAdminActionDigest returns the request digest of the action with number. A log therefore has one action per number.
func ComputeAdminActionDigest(number uint64) [DigestSize]byte {
	return computeDigest(TypeAdminAction, "", strconv.FormatUint(number, 10))
}

// CheckAdminAction returns an error if a TypeAdminAction record is invalid by itself.
func (r *Record) CheckAdminAction() error {
	switch {
	case r.RequestDigest != ComputeAdminActionDigest(r.AdminAction.Number):
		return fmt.Errorf("request_digest=%x is not that of admin_action number=%d", r.RequestDigest, r.AdminAction.Number)
	case r.Caller == "" || r.AdminAction.Method == "":
		return errors.New("it is an admin_action without a caller or a method")
	}
	return nil
}
