// `scripts/lint` installs these packages.
const js = require("@eslint/js");
const globals = require("globals");

module.exports = [
  js.configs.recommended,
  { rules: { eqeqeq: ["error", "smart"], "no-var": "error", "prefer-const": "error" } },
  { files: ["crates/tidemark/console/**", "examples/board/**"], languageOptions: { globals: globals.browser } },
];
