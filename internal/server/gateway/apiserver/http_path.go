package apiserver

import (
	"strings"

	"github.com/tidwall/gjson"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// checkPathConflict refuses a body that names another object than the path does, which grpc-gateway would overwrite.
// Generated clients send the default value of a field that is not set.
func checkPathConflict(body []byte, parameters map[string]string) (err error) {
	for name, pathValue := range parameters {
		gjson.ParseBytes(trimBody(body)).ForEach(func(member, value gjson.Result) bool {
			isSameField := member.Str == name || strings.EqualFold(member.Str, strings.ReplaceAll(name, "_", ""))
			// Only account IDs are strings, and "0" is a valid one.
			isDefault := value.String() == "" || value.String() == "0" && name != "id"
			if isSameField && !isDefault && value.String() != pathValue {
				err = status.Errorf(codes.InvalidArgument, "%s=%.80q in the body differs from %.80q in the path", name, value.String(), pathValue)
			}
			return err == nil
		})
	}
	return err
}
