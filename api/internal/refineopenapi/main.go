// Command refineopenapi rewrites the OpenAPI document at its argument with what the protobuf files cannot
// express: message fields that are null, and the HTTP statuses that outcomes set.
package main

import (
	"bytes"
	"encoding/json"
	"log"
	"os"
)

type object = map[string]any

const resultReference = "#/definitions/v1TransferResult"

var outcomesByStatus = map[string]string{
	"200": "COMMITTED.",
	"400": "INVALID: this body can never apply.",
	"402": "REFUSED or CANCELLED.",
	"422": "INVALID: the request key was used with a different body.",
	"429": "NOT_ATTEMPTED: the gateway is overloaded. Retry with the same request key.",
	"503": "NOT_ATTEMPTED or UNKNOWN. Retry with the same request key.",
	"504": "UNKNOWN: the deadline has passed. Retry with the same request key.",
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: refineopenapi FILE")
	}
	if err := refineFile(os.Args[1]); err != nil {
		log.Fatalf("refine %s: %v", os.Args[1], err)
	}
}

func refineFile(path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var document object
	if err := json.Unmarshal(content, &document); err != nil {
		return err
	}
	markNullableFields(document["definitions"].(object))
	addOutcomeStatuses(document["paths"].(object))
	var output bytes.Buffer
	encoder := json.NewEncoder(&output)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(document); err != nil {
		return err
	}
	return os.WriteFile(path, output.Bytes(), 0o644)
}

// markNullableFields marks each field of a message type. Tools ignore the siblings of $ref, so it moves into allOf.
func markNullableFields(definitions object) {
	for _, definition := range definitions {
		properties, _ := definition.(object)["properties"].(object)
		for _, value := range properties {
			property := value.(object)
			reference, isReference := property["$ref"].(string)
			if isReference && definitions[reference[len("#/definitions/"):]].(object)["type"] == "object" {
				delete(property, "$ref")
				property["allOf"], property["x-nullable"] = []object{{"$ref": reference}}, true
			}
		}
	}
}

// addOutcomeStatuses extends each POST that returns a result, except the cancellation, which always answers 200.
func addOutcomeStatuses(paths object) {
	for path, item := range paths {
		operation, isPost := item.(object)["post"].(object)
		if !isPost || path == "/v1/requests:cancel" {
			continue
		}
		responses := operation["responses"].(object)
		if schema := responses["200"].(object)["schema"].(object); schema["$ref"] == resultReference {
			for httpStatus, description := range outcomesByStatus {
				responses[httpStatus] = object{"description": description, "schema": schema}
			}
		}
	}
}
