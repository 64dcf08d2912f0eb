// Package unary measures what unary calls cost a gateway, and how other load affects them.
package unary
