// Package console serves the static files of the web console. They hold no data: the page gets
// everything from the Admin API, with the user's credential.
package console

import (
	"embed"
	"io/fs"
	"net/http"
)

// Path is the URL path of the console.
const Path = "/console/"

// contentSecurityPolicy allows only the console's own files and calls. Trusted Types make the
// browser refuse any assignment of a string to innerHTML or a similar property.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed static
var embeddedFiles embed.FS

// NewHandler returns the handler of Path.
func NewHandler() http.Handler {
	files, _ := fs.Sub(embeddedFiles, "static") // It fails only for an invalid name.
	fileServer := http.StripPrefix(Path, http.FileServerFS(files))
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header.Set("Content-Security-Policy", contentSecurityPolicy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("Cache-Control", "no-cache")
		fileServer.ServeHTTP(writer, request)
	})
}
