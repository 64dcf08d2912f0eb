//go:build cluster

package e2e

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/getkin/kin-openapi/openapi2"
	"github.com/getkin/kin-openapi/openapi2conv"
	"github.com/getkin/kin-openapi/openapi3"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/kalden/kalden/api"
)

// loadOpenAPI returns the document in version 3, in which a field that it does not list is an error.
var loadOpenAPI = sync.OnceValues(func() (*openapi3.T, error) {
	var source openapi2.T
	if err := json.Unmarshal(api.OpenAPIDocument, &source); err != nil {
		return nil, err
	}
	document, err := openapi2conv.ToV3(&source)
	if err != nil {
		return nil, err
	}
	for _, schema := range document.Components.Schemas {
		if additional := &schema.Value.AdditionalProperties; additional.Has == nil && additional.Schema == nil {
			additional.Has = new(false)
		}
	}
	return document, nil
})

var pathVariable = regexp.MustCompile(`\\\{\w+\\\}`)

func getOpenAPI(t *testing.T) *openapi3.T {
	document, err := loadOpenAPI()
	require.NoError(t, err)
	return document
}

func requireSchemaMatch(t *testing.T, response *openapi3.ResponseRef, content, call string) {
	t.Helper()
	var value any
	require.NoError(t, json.Unmarshal([]byte(content), &value), "%s: %.500s", call, content)
	require.NoError(t, response.Value.Content.Get("application/json").Schema.Value.VisitJSON(value), "%s: %.500s", call, content)
}

// requireDocumentedResponse checks a response of the API against the OpenAPI document. httpClient calls it for each one.
func requireDocumentedResponse(t *testing.T, request *http.Request, httpStatus int, content string) {
	t.Helper()
	call := fmt.Sprintf("%s %.200s answered %d", request.Method, request.URL, httpStatus)
	for path, item := range getOpenAPI(t).Paths.Map() {
		operation := item.GetOperation(request.Method)
		pattern := pathVariable.ReplaceAllString(strings.Replace(regexp.QuoteMeta(path), `\{request_key\}`, ".+", 1), "[^/]+")
		if operation == nil || !regexp.MustCompile("^"+pattern+"$").MatchString(request.URL.Path) {
			continue
		}
		response := operation.Responses.Status(httpStatus)
		if response == nil {
			response = operation.Responses.Default()
		}
		requireSchemaMatch(t, response, content, call)
		return
	}
	require.False(t, httpStatus == http.StatusOK && strings.HasPrefix(request.URL.Path, "/v1/"), "%s, but is not in the document", call)
}

// buildExample returns a value of schema with every property.
func buildExample(schema *openapi3.Schema) any {
	switch {
	case len(schema.AllOf) > 0:
		return buildExample(schema.AllOf[0].Value)
	case len(schema.Enum) > 0:
		return schema.Enum[0]
	case schema.Type.Is("array"):
		return []any{buildExample(schema.Items.Value)}
	case schema.Type.Is("boolean"):
		return false
	case schema.Type.Is("integer"), schema.Type.Is("number"):
		return 0
	case schema.Type.Is("string") && strings.HasSuffix(schema.Format, "int64"):
		return "0"
	case schema.Type.Is("string"):
		return ""
	}
	example := object{}
	for name, property := range schema.Properties {
		example[name] = buildExample(property.Value)
	}
	return example
}

// testOpenAPI sends each operation of the document with all its parameters and fields. Each GET that needs no restored cluster must
// succeed, so a new one may need an entry in parameterValues. A POST gets zero values, and may be refused for them.
func (f *fixture) testOpenAPI(t *testing.T) {
	h := newHTTPClient(t, f.admin)
	h.openAccounts("openapi")
	transferID := h.requireResponse("/v1/transfers", formatDeposit("openapi", "1", 1), http.StatusOK, nil)["transfer_id"]
	record := h.requireResponse(fmt.Sprintf("/v1/transfers/%s/evidence", transferID), "", http.StatusOK, nil)
	h.requireResponse(fmt.Sprint("/v1/transfers/", transferID), "", http.StatusOK, object{
		"transfer_id": transferID, "postings": record["postings"], "commit_timestamp": record["commit_timestamp"], "identity": "admin",
		"commit_time": h.requireResponse("/v1/requests/openapi-1", "", http.StatusOK, nil)["commit_time"],
	})
	h.requireResponse("/v1/transfers/1", "", http.StatusNotFound, nil)
	holdID := h.requireCommit("/v1/holds", formatHold("openapi", "hold", 1, 3600))
	for publication := (object{"min_cutoff_timestamp": "0"}); publication["sealed"] != true; {
		body := fmt.Sprintf(`{"min_cutoff_timestamp": %q}`, publication["min_cutoff_timestamp"])
		publication = h.requireResponse("/v1/evidence:publish-state", body, http.StatusOK, nil)
	}
	parameterValues := object{
		"id": "openapi-alice", "selector.account_id": "openapi-alice", "request_key": "openapi-1", "identity": "admin", "owner_id": "customer", "external_id": "invoice",
		"transfer_id": transferID, "hold_id": holdID, "key_id": record["key_id"], "timestamp": record["commit_timestamp"], "old_tree_size": 1, "new_tree_size": 1,
		"from": "2020-01-01", "to": "2200-01-01", "time_zone": "UTC",
	}
	paths := getOpenAPI(t).Paths.Map()
	for _, template := range slices.Sorted(maps.Keys(paths)) {
		for method, operation := range paths[template].Operations() {
			path, query, body := template, url.Values{}, []byte(nil)
			for _, parameter := range operation.Parameters {
				name := parameter.Value.Name
				value, isListed := parameterValues[name]
				if !isListed {
					value = buildExample(parameter.Value.Schema.Value)
				}
				if parameter.Value.In == openapi3.ParameterInPath {
					path = strings.Replace(path, "{"+name+"}", fmt.Sprint(value), 1)
				} else {
					query.Set(name, fmt.Sprint(value))
				}
			}
			if method == http.MethodGet && template == "/v1/history" {
				require.Contains(t, h.requireResponse(path+"?"+query.Encode(), "", http.StatusBadRequest, nil)["message"], "not restored from a snapshot")
				continue
			} else if method == http.MethodGet {
				h.requireResponse(path+"?"+query.Encode(), "", http.StatusOK, nil)
				continue
			}
			body, err := json.Marshal(buildExample(operation.RequestBody.Value.Content.Get("application/json").Schema.Value))
			require.NoError(t, err)
			_, content := h.sendRequest(path, string(body))
			require.NotRegexp(t, "invalid JSON|unknown field|has no call", content, "%s %s %s", method, path, body)
		}
	}
}

// populateMessage gives each field of message a value, down to depth nested messages.
func populateMessage(message protoreflect.Message, depth int) {
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		switch field := fields.Get(index); {
		case field.IsMap() || field.Message() != nil && depth == 0:
		case field.IsList():
			list := message.Mutable(field).List()
			if list.Append(list.NewElement()); field.Message() != nil {
				populateMessage(list.Get(0).Message(), depth-1)
			}
		case field.Message() != nil:
			populateMessage(message.Mutable(field).Message(), depth-1)
		default:
			message.Set(field, field.Default())
		}
	}
}

// TestOpenAPIDescribesEveryMethod covers the responses that no test provokes, with and without their nested messages.
func TestOpenAPIDescribesEveryMethod(t *testing.T) {
	document := getOpenAPI(t)
	require.NoError(t, document.Validate(t.Context()))
	operations := map[string]*openapi3.Operation{}
	for _, item := range document.Paths.Map() {
		for _, operation := range item.Operations() {
			operations[operation.OperationID] = operation
		}
	}
	protoregistry.GlobalFiles.RangeFilesByPackage("kalden.v1", func(file protoreflect.FileDescriptor) bool {
		for serviceIndex := range file.Services().Len() {
			service := file.Services().Get(serviceIndex)
			for methodIndex := range service.Methods().Len() {
				method := service.Methods().Get(methodIndex)
				if method.IsStreamingServer() {
					continue
				}
				operationID := fmt.Sprintf("%s_%s", service.Name(), method.Name())
				require.Contains(t, operations, operationID)
				for depth := range 4 {
					response := dynamicpb.NewMessage(method.Output())
					populateMessage(response, depth)
					content, err := protojson.MarshalOptions{UseProtoNames: true, EmitUnpopulated: true}.Marshal(response)
					require.NoError(t, err)
					requireSchemaMatch(t, operations[operationID].Responses.Status(http.StatusOK), string(content), operationID)
				}
				delete(operations, operationID)
			}
		}
		return true
	})
	require.Empty(t, operations, "operations without a gRPC method")
}
