// Package api holds the OpenAPI document of the HTTP API. The protobuf definitions and their Go
// code are in kalden/v1; generate.sh regenerates both.
package api

import _ "embed" // Required by go:embed.

// OpenAPIDocument describes the HTTP calls of all services, as OpenAPI 2.0 JSON.
//
//go:embed kalden.swagger.json
var OpenAPIDocument []byte
