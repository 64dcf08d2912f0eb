import js from "@eslint/js";

export default [
  js.configs.recommended,
  // tsc reports undefined names, and knows the globals of browsers and Node.js.
  { rules: { "no-undef": "off", "eqeqeq": "error", "no-var": "error", "prefer-const": "error" } },
];
